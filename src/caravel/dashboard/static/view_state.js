// Filters are in the URL's fragment, so that Back, a reload and a copied link give the same view.
import { createElement } from "./elements.js";

function parseLocation() {
  // As a relative URL, a fragment that starts with two slashes would name a host.
  return new URL(`${location.origin}/${location.hash.replace(/^#\/*/, "") || "runs"}`);
}

export function getPathSegments() {
  return parseLocation().pathname.split("/").slice(1);
}

export function getParameters() {
  return Object.fromEntries(parseLocation().searchParams);
}

export function buildFragment(changedParameters) {
  const entries = Object.entries({ ...getParameters(), ...changedParameters });
  const url = parseLocation();
  url.search = new URLSearchParams(entries.filter(([, value]) => value));
  return `#${url.pathname}${url.search}`;
}

export function setParameters(changedParameters) {
  history.replaceState(history.state, "", buildFragment(changedParameters));
}

export function createSearchInput(label, parameterName, onChange) {
  const value = getParameters()[parameterName] ?? "";
  const input = createElement("input", { type: "search", placeholder: label, ariaLabel: label, value });
  input.oninput = () => {
    setParameters({ [parameterName]: input.value });
    onChange();
  };
  return input;
}

export function includesText(text, searchText) {
  return text.toLowerCase().includes(searchText.trim().toLowerCase());
}
