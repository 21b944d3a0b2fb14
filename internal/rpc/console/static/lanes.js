// A lane for each chain: its newest blocks, by level, and what is wrong with it.

import { h, byID, draw, levels, decimal, label, nameOf, height, count, blockHref } from "./view.js";
import { kindWords } from "./diagnosis.js";

const denseAbove = 24; // chains
const elisionSlots = 3; // a "+n" is as wide as this many blocks
const lanes = new Map(); // by chain ID

export function drawLanes({ status, notices, inspection }) {
  const box = byID("lanes");
  const chains = status.chains.filter((chain) => wanted(chain, status));
  const dense = chains.length > denseAbove;
  box.classList.toggle("dense", dense);
  box.classList.toggle("named", chains.some((chain) => chain.name));
  draw(box, chains.map((chain) => chain.chainID), () =>
    chains.length === 0 ? h("span.soft", "No chain matches.") : [titles(), chains.map(laneOf)]);
  if (chains.length === 0) return;

  const slots = Math.floor(runWidth(laneOf(chains[0])) / (dense ? 8 : 13));
  const falls = Map.groupBy(notices.flatMap((notice) => notice.chains ?? []).filter((fall) => fall.firstReplaced), (fall) => fall.chainID);
  for (const chain of chains) {
    const report = inspection?.report;
    const chosen = report?.chainID === chain.chainID && report.status === "live" ? height(report.block) : null;
    const replaced = (falls.get(chain.chainID) ?? []).map((fall) => [height(fall.firstReplaced), height(fall.lastReplaced)]);
    const problems = troubles(chain, status);
    laneOf(chain).classList.toggle("troubled", problems.length > 0);
    draw(laneOf(chain), [chain, slots, replaced, chosen, problems], () => [
      h("span.name", { title: `chain ${label(chain.chainID)}` }, decimal(chain.chainID), " ", h("span.soft", nameOf(chain.chainID))),
      h("span.run", fit(spans(chain, replaced), slots).map((span) => blocks(chain, span, replaced, chosen))),
      levels.map((level) => head(chain, level)),
      h("span.flags", problems.slice(0, 2).map(({ tone, sign, word, title }, i) =>
        h(`span.tag.${tone}`, { title }, sign, i === 0 && h("span", ` ${word}`)))),
    ]);
  }
}

function wanted(chain, status) {
  return label(chain.chainID).toLowerCase().includes(byID("filter").value.trim().toLowerCase()) &&
    (!byID("troubled").checked || troubles(chain, status).length > 0);
}

const titles = () => h("div.lane.titles", h("span", "Chain"), h("span.direction", "older ← blocks → newer"), levels.map((level) => h("span.head", level)));

function laneOf({ chainID }) {
  if (!lanes.has(chainID)) lanes.set(chainID, h("div.lane", { "data-chain": decimal(chainID) }));
  return lanes.get(chainID);
}

const runWidth = (lane) => parseFloat(getComputedStyle(lane).gridTemplateColumns.split(" ")[1]);

const signs = { "rebuild-owed": "↺", "silent": "∅", "halted": "■", "unconfirmed": "?" };

// troubles lists a chain's own, as the diagnosis has them, and then why else it does not rise.
function troubles({ chainID, heads, waitsFor, retired }, status) {
  if (retired) return [{ tone: "soft", sign: "–", word: "retired", title: "Belay no longer follows it" }];
  const found = (status.diagnosis ?? []).filter((trouble) => trouble.chainID === chainID).map(({ kind, warning, name, text }) =>
    ({ tone: warning ? "warn" : "bad", sign: signs[kind] ?? "⚠", word: (name ? "node " : "") + kindWords(kind), title: text }));
  if (waitsFor && waitsFor.chainID !== chainID) {
    found.push({ tone: "warn", sign: "…", word: `waits for ${decimal(waitsFor.chainID)}`, title: `its blocks wait for chain ${label(waitsFor.chainID)}` });
  }
  if (found.length === 0 && levels.some((level) => !heads[level])) {
    found.push({ tone: "warn", sign: "?", word: "unconfirmed", title: "this validator cannot vouch for its newest blocks" });
  }
  return found;
}

function head({ chainID, heads }, level) {
  const block = heads[level];
  if (!block) return h("span.head.soft", { title: `the ${level} head cannot be vouched for` }, "?");
  return h("a.head", { href: blockHref(chainID, height(block)) }, height(block));
}

// spans cuts a chain into runs of blocks that stand alike, oldest first.
function spans({ heads, rebuild }, replaced) {
  const found = [];
  let first = 0;
  for (const level of levels) {
    if (!heads[level] || height(heads[level]) < first) continue;
    found.push({ kind: level, first, last: height(heads[level]) });
    first = height(heads[level]) + 1;
  }
  if (!heads["local-unsafe"]) found.push({ kind: "unvouched", first, last: first + elisionSlots - 1 });
  if (rebuild) {
    const first = height(rebuild.firstReplaced);
    const last = replaced.findLast(([from]) => from === first)?.[1] ?? first;
    found.push({ kind: "fallen", first, last });
  }
  return found;
}

// fit shares a lane's slots among its spans. Short spans are shown whole, long
// ones are elided, and finalized blocks get only what the others leave.
function fit(spans, slots) {
  const size = (span) => span.last - span.first + 1;
  const open = spans.filter((span) => span.kind !== "finalized").sort((a, b) => size(a) - size(b));
  let left = slots - 1;
  open.forEach((span, i) => {
    span.slots = Math.min(size(span), Math.floor(left / (open.length - i)));
    left -= span.slots;
  });
  return spans.map((span) => span.kind === "finalized" ? { ...span, first: Math.max(0, span.last - left), slots: left + 1 } : span);
}

function blocks({ chainID }, { kind, first, last, slots }, replaced, chosen) {
  if (kind === "unvouched") return h("span.more", { title: "newer blocks cannot be vouched for" }, "?");
  const block = (number) => {
    const rebuilt = kind !== "fallen" && replaced.some(([from, to]) => from <= number && number <= to);
    return h(`a.block.${kind}.${rebuilt ? "rebuilt" : ""}.${number === chosen ? "chosen" : ""}`, {
      href: blockHref(chainID, number), tabindex: -1,
      title: `block ${number}: ${kind}${rebuilt ? ", in place of one that was undone" : ""}`,
    });
  };
  const from = (start) => Array.from({ length: last - start + 1 }, (_, i) => block(start + i));
  if (last - first < slots) return from(first);
  const start = last + 1 - Math.max(0, slots - elisionSlots - 1);
  const hidden = start - first - 1;
  return [block(first), h("span.more", { title: count(hidden, `more ${kind} block`) }, hidden > 999 ? `+${Math.round(hidden / 1000)}k` : `+${hidden}`), from(start)];
}
