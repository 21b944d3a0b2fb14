// What is wrong, in the validator's own words, and the state of each chain's nodes.

import { h, byID, draw, table, cells, decimal, label, height, count, clock, ago } from "./view.js";

const troublesShown = 3;
const chainsShown = 8;
const nodesShown = 8;

export const kindWords = (kind) => kind.replaceAll("-", " ");

export function drawDiagnosis({ diagnosis }) {
  const troubles = diagnosis.filter((trouble) => trouble.kind !== "halted"); // A halt has its banner.
  const box = byID("diagnosis");
  box.hidden = troubles.length === 0;
  const open = box.querySelector("details")?.open;
  draw(box, [troubles, troubles.map(({ since }) => ago(since))], () => [
    troubles.slice(0, troublesShown).map(entry),
    troubles.length > troublesShown && h("details", open ? { open } : {},
      h("summary", `${troubles.length - troublesShown} more`), troubles.slice(troublesShown).map(entry)),
  ]);
}

const listed = (chains) => chains.slice(0, chainsShown).map(label).join(", ") + (chains.length > chainsShown ? ", …" : ".");

function entry({ kind, warning, text, since, chainIDs, holdsUp, advice }) {
  return h("div.trouble",
    h(`span.tag.${warning ? "warn" : "bad"}`, `⚠ ${kindWords(kind)}`),
    h("div", h("b", text), " ", h("span.soft", `Since ${clock(since)}, ${ago(since)}.`), h("br"),
      chainIDs && h("span", `Chains: ${listed(chainIDs)} `),
      holdsUp && h("span.bad", `It holds up ${count(holdsUp.length, "chain")}: ${listed(holdsUp)} `),
      advice.split("`").map((part, i) => (i % 2 ? h("code", part) : part))));
}

// drawNodes lists the first nodes that are unwell, and folds the others away.
export function drawNodes({ status }) {
  const nodes = [status.settlement, ...status.chains].flatMap(({ chainID, nodes }) => (nodes ?? []).map((node) => ({ chainID, ...node })));
  const { true: healthy = [], false: unwell = [] } = Object.groupBy(nodes, (node) => node.state === "healthy");
  byID("healthy-count").textContent = count(healthy.length, "healthy node");
  unwell.sort((a, b) => (b.state === "dissenting") - (a.state === "dissenting"));
  const open = byID("unwell").querySelector("details")?.open;
  draw(byID("unwell"), unwell, () => unwell.length > 0 && [
    nodesTable(unwell.slice(0, nodesShown)),
    unwell.length > nodesShown && h("details", open ? { open } : {},
      h("summary", `${unwell.length - nodesShown} more that are unwell`), nodesTable(unwell.slice(nodesShown))),
  ]);
  const box = byID("healthy");
  if (box.parentElement.open) draw(box, healthy, () => nodesTable(healthy));
}

const nodesTable = (nodes) => table(["Chain", "Node", "Head", "Lag", "State"], nodes.map((node) => h("tr", cells(
  h("span", { title: label(node.chainID) }, decimal(node.chainID)),
  [node.name, node.sequencer && h("span.soft", " sequencer")],
  node.head ? height(node.head) : "–",
  Number(node.lagBlocks),
  node.state === "healthy" ? h("span.good", "✓") : h(`span.tag.${node.state === "dissenting" ? "bad" : "warn"}`, kindWords(node.cause ?? node.state))))));
