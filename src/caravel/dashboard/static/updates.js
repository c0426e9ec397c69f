// Updates the page in place, so that a refresh loses no click, focus or text selection.

// The release of a button is not reported if it opened a native menu.
const POINTER_TIMEOUT_MS = 3000;

const deferredTexts = new Map(); // By selected text node: its next value.
let pointerRelease = Promise.resolve();

addEventListener("pointerdown", () => {
  pointerRelease = new Promise((resolve) => {
    // The zero timeout runs after the click event.
    onpointerup = onpointercancel = () => setTimeout(resolve);
    setTimeout(resolve, POINTER_TIMEOUT_MS);
  });
});

document.addEventListener("selectionchange", () => {
  for (const [node, text] of [...deferredTexts]) updateText(node, text);
});

// A new row would move the target of a click between its press and its release.
export function waitForPointerRelease() {
  return pointerRelease;
}

// A child is matched with an existing node by `data-key`, or else by its index.
export function updateChildren(parent, ...children) {
  const fragment = new DocumentFragment();
  fragment.append(...children);
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = [...fragment.childNodes].map((node, index) => {
    const key = getKey(node, index);
    const oldNode = oldNodes.get(key);
    if (oldNodes.delete(key)) updateNode(oldNode, node);
    return oldNode ?? node;
  });
  const keptNodes = new Set(nodes);
  for (const node of [...parent.childNodes]) if (!keptNodes.has(node)) node.remove();
  for (const [index, node] of nodes.entries()) {
    const currentNode = parent.childNodes[index] ?? null;
    if (currentNode !== node) parent.insertBefore(node, currentNode);
  }
}

function getKey(node, index) {
  return `${node.nodeName} ${node.dataset?.key ?? index}`;
}

function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node instanceof Text) return updateText(node, source.data);
  // Other state, such as `open` and `disabled`, results from the user's actions.
  for (const name of ["className", "href", "onclick"]) {
    if (node[name] !== source[name]) node[name] = source[name];
  }
  if (node.style.cssText !== source.style.cssText) node.style.cssText = source.style.cssText;
  updateChildren(node, ...source.childNodes);
}

function updateText(node, text) {
  deferredTexts.delete(node);
  const selection = getSelection();
  if (text.startsWith(node.data)) node.appendData(text.slice(node.length));
  else if (!selection.isCollapsed && selection.containsNode(node, true)) deferredTexts.set(node, text);
  else node.data = text;
}
