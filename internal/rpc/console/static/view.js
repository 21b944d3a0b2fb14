// Building blocks of every panel. Text only ever enters the page as text nodes.

// h("a.block.fallen", {href}, ...children) makes an element. The attributes may
// be left out, and so are children that are null, undefined or false.
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...present(children));
  return element;
}

const present = (children) => [children].flat(Infinity).filter((child) => child != null && child !== false);

export const byID = (id) => document.getElementById(id);

const drawn = new WeakMap();

// draw fills an element with build(), unless it last drew the same facts there.
// Leaving it alone keeps the operator's selection, focus and tooltip. It
// reports whether it drew.
export function draw(element, facts, build) {
  const key = JSON.stringify(facts);
  if (drawn.get(element) === key) return false;
  drawn.set(element, key);
  element.replaceChildren(...present(build()));
  return true;
}

export const table = (titles, rows) => h("table", h("tr", titles.map((title) => h("th", title))), rows);
export const cells = (...values) => values.map((value) => h("td", value));

export const levels = ["finalized", "cross-safe", "cross-unsafe", "local-unsafe"];
export const decimal = (quantity) => BigInt(quantity).toString();
export const height = (block) => Number(block.number);
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
export const clock = (time) => new Date(time).toISOString().slice(11, 19) + " UTC";
export function ago(time) {
  const minutes = Math.floor((Date.now() - new Date(time)) / 60_000);
  if (minutes < 1) return "just now";
  return minutes < 120 ? `${minutes} min ago` : `${Math.floor(minutes / 60)} h ago`;
}
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

// The chains' names come with each status.
let names = new Map();
export function learnNames({ chains, settlement }) {
  names = new Map([[settlement.chainID, "settlement"], ...chains.map((chain) => [chain.chainID, chain.name])]);
}
export const nameOf = (chainID) => names.get(chainID) ?? "";
export const label = (chainID) => decimal(chainID) + (nameOf(chainID) && ` (${nameOf(chainID)})`);
export const chainNamed = (text) => [...names].find(([, name]) => name?.toLowerCase() === text.toLowerCase())?.[0];

// What is chosen lives in the address, so that a link shows a colleague the same.
export const blockHref = (chainID, numberOrHash) => `#block/${decimal(chainID)}/${numberOrHash}`;
export const exposureHref = (chainID, number) => `#exposure/${decimal(chainID)}/${number}`;
export const noticeHref = (number) => `#notice/${Number(number)}`;

export const blockLink = (chainID, block, text = height(block)) => h("a", { href: blockHref(chainID, block.hash) }, text);
export const chainBlockLink = ({ chainID, block }) => blockLink(chainID, block, `chain ${label(chainID)}, block ${height(block)}`);
