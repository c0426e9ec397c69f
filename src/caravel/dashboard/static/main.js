// Routing. A page has `elements`, and the `pollers` that keep them current.
import { createClusterPage } from "./cluster_page.js";
import { createPipelinesPage } from "./pipelines_page.js";
import { createRunPage } from "./run_page.js";
import { createRunsPage } from "./runs_page.js";
import { createUsagePage } from "./usage_page.js";
import { getPathSegments } from "./view_state.js";

let page = { pollers: [] };
let scrollKey; // Identifies the history entry of `page` in `sessionStorage`.

function refreshPage() {
  return Promise.all(page.pollers.map((poller) => poller.refreshNow()));
}

function saveScrollPosition() {
  if (scrollKey) sessionStorage.setItem(scrollKey, scrollY);
}

function createPage(section, runId) {
  if (section === "cluster") return createClusterPage();
  if (section === "pipelines") return createPipelinesPage();
  if (section === "usage") return createUsagePage();
  return runId ? createRunPage(runId) : createRunsPage();
}

async function showPage() {
  saveScrollPosition();
  for (const poller of page.pollers) poller.stop();
  if (!history.state) history.replaceState(`scroll-${Math.random()}`, "");
  scrollKey = history.state;
  const [section, runId] = getPathSegments();
  const newPage = (page = createPage(section, runId));
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.hash === `#/${section}`);
  }
  document.getElementById("page").replaceChildren(...page.elements);
  scrollTo(0, 0);
  const position = Number(sessionStorage.getItem(scrollKey));
  await refreshPage();
  if (page === newPage && scrollY === 0) scrollTo(0, position);
}

// The browser would restore the position before the page has its content.
history.scrollRestoration = "manual";
addEventListener("pagehide", saveScrollPosition);
addEventListener("hashchange", showPage);
document.addEventListener("visibilitychange", refreshPage);
showPage();
