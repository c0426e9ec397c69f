// The buttons that change a run, and the commands to copy.
import { createElement } from "./elements.js";
import { fetchJson } from "./requests.js";
import { updateChildren } from "./updates.js";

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

  async function postAction(button, action) {
    button.disabled = true;
    errorNotice.textContent = "";
    try {
      return await fetchJson(`${path}/${action}`, parameters, { method: "POST" });
    } catch (error) {
      errorNotice.textContent = error.message;
    } finally {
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

  function createActions({ id, status }) {
    if (status === "completed") return [createCommand(`caravel result ${id}`)];
    if (status === "failed") {
      return [createElement("button", { onclick: retryRun }, "Retry run"),
        createCommand(`caravel retry ${id}`), createCommand(`caravel result --partial ${id}`)];
    }
    return [createElement("button", { onclick: cancelRun }, "Cancel run"),
      createCommand(`caravel cancel ${id}`), createCommand(`caravel result ${id}`)];
  }

  return {
    elements: [buttons, errorNotice],
    update: (info) => updateChildren(buttons, ...createActions(info)),
  };
}
