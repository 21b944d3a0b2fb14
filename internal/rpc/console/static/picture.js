// A cascade as a picture: its cause, then one column for each hop that it took.
// The chains that one chain pulled down form a family, with one line to it, so
// that a source with a hundred consumers is not a hundred lines. Among many
// chains even those lines would merge, so then, and on a phone, each hop is a row with none.

import { h, svg, decimal, label, nameOf, height, count, sum, blockHref, blockLink } from "./view.js";
import { ring as drawRing } from "./ring.js";

export const chipsAbove = 16; // chains
const crossesShown = 5;
const smallestZoom = 0.75;

export const blocksLost = (fall) => (fall.firstReplaced ? height(fall.lastReplaced) - height(fall.firstReplaced) + 1 : 0);

// owes(fall) says whether its chain has yet to rewind. An imagined cascade has none.
export function picture({ cause, fault, ring, falls }, owes, stacked) {
  const node = stacked ? chip : card;
  return h(`div.picture.${stacked ? "stacked" : ""}`,
    !stacked && svg("svg", { class: "lines" }),
    h("div.hop", h("h3", "Cause"), h("div.cause", { "data-node": "cause" }, h("b", cause), ring ? drawRing(ring) :
      [h("span", `chain ${label(fault.chainID)}`), blockLink(fault.chainID, fault.block, `block ${height(fault.block)}`)])),
    hops(falls, fault).map((families, hop) => column(families, hop, (fall) => node(fall, owes?.(fall)), stacked)));
}

// column stacks a few chains, and lets a crowd spread as wide as its size earns.
function column(families, hop, node, stacked) {
  const size = sum([...families.values()], (family) => family.length);
  const wide = size > 3 && !stacked;
  const element = h(`div.hop.${wide ? "wide" : ""}`,
    h("h3", hop === 0 ? "Undone first" : `${count(hop, "hop")} away`, stacked && size > 1 && h("b", ` ${count(size, "chain")}`)),
    h("div.families", [...families].map(([parent, family]) => h("div.family", { "data-parent": parent },
      parent !== "cause" && h("span.soft", `${stacked ? "" : "consumed "}from ${decimal(parent)}`), family.map(node)))));
  if (wide) element.style.flexGrow = size;
  return element;
}

// hops sorts falls by their distance from the cause, and each hop into families.
// A cascade can come back to where it began, so what Via never reaches from the
// cause starts at the cause.
function hops(falls, fault) {
  const left = new Set(falls);
  const chains = new Set(falls.map((fall) => fall.chainID));
  const parents = new Map();
  const place = (fall, hop, parent) => {
    left.delete(fall);
    parents.set(fall, { hop, parent });
  };
  const spread = (roots) => {
    roots.forEach((fall) => place(fall, 0, "cause"));
    for (const [source, { hop }] of parents) {
      for (const fall of left) if (fall.via?.chainID === source.chainID) place(fall, hop + 1, source.chainID);
    }
  };
  spread(falls.filter((fall) => fall.chainID === fault.chainID || !chains.has(fall.via?.chainID)));
  for (const fall of left) spread([fall]);
  const columns = Map.groupBy(parents.keys(), (fall) => parents.get(fall).hop);
  return [...columns.values()].map((column) => Map.groupBy(column, (fall) => parents.get(fall).parent));
}

function card(fall, owed) {
  const { chainID, firstReplaced, lastReplaced, rebuildOn } = fall;
  const name = h("b", nameOf(chainID) ? label(chainID) : `Chain ${decimal(chainID)}`);
  if (!firstReplaced && !rebuildOn) return h("div.fall", { "data-node": chainID }, h("div", name), levelFall(fall));
  const progress = owed ? h("span.tag.bad", "↺ owed") : h("span.good", "✓ rewound");
  const lost = blocksLost(fall);
  return h("div.fall", { "data-node": chainID, title: `${fall.blocksUncounted ? "at least " : ""}${count(Number(fall.messagesLost), "consumed message")} lost` },
    h("div", name, rebuildOn && owed !== undefined && progress),
    firstReplaced && h("div",
      h("span.run", Array.from({ length: Math.min(lost, crossesShown) }, () => h("i.block.fallen")), lost > crossesShown && `+${lost - crossesShown}`),
      h("span", blockLink(chainID, firstReplaced), lost > 1 && ["–", blockLink(chainID, lastReplaced)])),
    rebuildOn ? h("div", h("span.soft", "rebuild on"), blockLink(chainID, rebuildOn)) : h("div.soft", "not told to rebuild"));
}

function chip(fall, owed) {
  const { chainID, firstReplaced, rebuildOn } = fall;
  const name = h("b", decimal(chainID));
  if (!firstReplaced) return h("span.fall.chip", { "data-node": chainID, title: levelFall(fall) }, name, " ↓");
  return h(`a.fall.chip.${owed ? "owed" : ""}`, {
    "data-node": chainID, href: blockHref(chainID, firstReplaced.hash),
    title: `chain ${label(chainID)} lost ${count(blocksLost(fall), "block")}${rebuildOn ? `; rebuild on ${height(rebuildOn)}` : ""}${owed ? ", still owed" : ""}`,
  }, name, h("span.bad", ` ✕${blocksLost(fall)}`), owed && " ↺");
}

function levelFall({ old, new: now }) {
  const [before, after] = [old["cross-safe"], now["cross-safe"]];
  return before && after ? `cross-safe ${height(before)} → ${height(after)}` : "a level moved back";
}

// connect draws a line from each family to what pulled it down. It needs the
// picture to be laid out, and first shrinks one that is too wide, as far as can
// still be read. A line from a crowd starts at the crowd's edge.
export function connect(picture) {
  const frame = picture.parentElement;
  picture.style.zoom = 1;
  picture.style.zoom = Math.max(smallestZoom, frame.clientWidth / frame.scrollWidth);
  const origin = picture.getBoundingClientRect();
  const canvas = picture.querySelector(".lines");
  canvas.setAttribute("viewBox", `0 0 ${origin.width} ${origin.height}`);
  const lines = [...picture.querySelectorAll("[data-parent]")].map((family) => {
    const source = picture.querySelector(`[data-node="${family.dataset.parent}"]`);
    const from = source.getBoundingClientRect();
    const to = family.getBoundingClientRect();
    const x1 = (source.closest(".family") ?? source).getBoundingClientRect().right - origin.left;
    const y1 = from.top + from.height / 2 - origin.top;
    const x2 = to.left - origin.left;
    const y2 = Math.min(Math.max(y1, to.top - origin.top + 14), to.bottom - origin.top - 14);
    const bend = (x1 + x2) / 2;
    return `M${x1} ${y1}C${bend} ${y1} ${bend} ${y2} ${x2} ${y2}m-6 -4l6 4l-6 4`;
  });
  canvas.replaceChildren(svg("path", { d: lines.join("") }));
}
