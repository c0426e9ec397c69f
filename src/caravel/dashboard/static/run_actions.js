// The buttons that change a run, and the commands to copy.
import { createElement } from "./elements.js";
import { fetchJson } from "./requests.js";

// A new button takes the position of the previous one, so it must not get a repeated click.
const ACTIVATION_DELAY_MS = 1000;

export function createCommand(text) {
  function copyCommand({ currentTarget }) {
    // The clipboard is unavailable on a forwarded address that is neither loopback nor HTTPS.
    getSelection().selectAllChildren(currentTarget.previousSibling);
    navigator.clipboard?.writeText(currentTarget.previousSibling.textContent);
  }
  return createElement("span", { className: "command" },
    createElement("code", {}, text), createElement("button", { onclick: copyCommand }, "Copy"));
}

export function createRunActions(path) {
  const buttons = createElement("div", { className: "row", id: "actions" });
  const errorNotice = createElement("p", { className: "notice failed", id: "action-error" });
  // A click that is repeated after a lost reply must not start a second retry.
  const parameters = { idempotency_key: `dashboard-${Date.now()}-${Math.random()}` };
  let shownAction;

  async function postAction(button, action) {
    button.disabled = true;
    errorNotice.textContent = "";
    try {
      return await fetchJson(`${path}/${action}`, parameters, { method: "POST" });
    } catch (error) {
      const time = new Date().toLocaleTimeString([], { hourCycle: "h23" });
      errorNotice.textContent = `"${button.textContent}" at ${time} was not confirmed: ` +
        (error.cause ?? "the dashboard's server did not answer. It is safe to click again.");
      button.disabled = false;
    }
  }

  function cancelRun({ currentTarget }) {
    if (confirm("Cancel this run and stop its tasks?")) postAction(currentTarget, "cancel");
  }

  async function retryRun({ currentTarget }) {
    const retry = await postAction(currentTarget, "retry");
    if (retry && buttons.isConnected) location.hash = `#/runs/${retry.id}`;
  }

  function createButton(label, onclick) {
    const button = createElement("button", { onclick, disabled: true }, label);
    setTimeout(() => (button.disabled = false), ACTIVATION_DELAY_MS);
    return button;
  }

  function updateActions(info) {
    const action = { completed: "none", failed: "retry" }[info.status] ?? "cancel";
    if (action === shownAction) return;
    shownAction = action;
    errorNotice.textContent = "";
    buttons.replaceChildren(...createActions(info));
  }

  function createActions({ id, status, failed_count }) {
    if (status === "completed") {
      const retryButtons = failed_count ? [createButton("Retry failed tasks", retryRun)] : [];
      return [...retryButtons, createCommand(`caravel result ${id}`)];
    }
    if (status === "failed") {
      return [createButton("Retry run", retryRun),
        createCommand(`caravel retry ${id}`), createCommand(`caravel result --partial ${id}`)];
    }
    return [createButton("Cancel run", cancelRun),
      createCommand(`caravel cancel ${id}`), createCommand(`caravel result ${id}`)];
  }

  return { elements: [buttons, errorNotice], update: updateActions };
}
