// A lane for each chain: its newest blocks, by level, and what is wrong with it.

import { h, byID, draw, levels, decimal, height, count, blockHref } from "./view.js";

const denseAbove = 24; // chains
const elisionSlots = 3; // a "+n" is as wide as this many blocks
const lanes = new Map(); // by chain ID

export function drawLanes({ status, notices, inspection }) {
  const box = byID("lanes");
  const chains = status.chains.filter((chain) => wanted(chain, status));
  const dense = chains.length > denseAbove;
  box.classList.toggle("dense", dense);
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
      h("span.name", { title: `chain ${decimal(chain.chainID)}` }, decimal(chain.chainID)),
      h("span.run", fit(spans(chain, replaced), slots).map((span) => blocks(chain, span, replaced, chosen))),
      levels.map((level) => head(chain, level)),
      h("span.flags", problems.map(({ tone, sign, word, title }, i) =>
        h(`span.tag.${tone}`, { title }, sign, i === 0 && h("span", ` ${word}`)))),
    ]);
  }
}

function wanted(chain, status) {
  return decimal(chain.chainID).includes(byID("filter").value.trim()) &&
    (!byID("troubled").checked || troubles(chain, status).length > 0);
}

const titles = () => h("div.lane.titles", h("span", "Chain ID"), h("span.head", "older ← blocks → newer"), levels.map((level) => h("span.head", level)));

function laneOf({ chainID }) {
  if (!lanes.has(chainID)) lanes.set(chainID, h("div.lane", { "data-chain": decimal(chainID) }));
  return lanes.get(chainID);
}

const runWidth = (lane) => parseFloat(getComputedStyle(lane).gridTemplateColumns.split(" ")[1]);

function troubles(chain, status) {
  const { rebuild } = chain;
  const halted = (status.halts ?? []).some((halt) => halt.chainID === chain.chainID);
  return [
    rebuild && { tone: "bad", sign: "↺", word: "owes rebuild", title: `told by notice ${Number(rebuild.notice)} to rebuild on block ${height(rebuild.rebuildOn)}` },
    chain.silent && { tone: "warn", sign: "∅", word: "silent", title: "silent: this validator has not heard from the chain lately" },
    !chain.silent && levels.some((level) => !chain.heads[level]) &&
      { tone: "warn", sign: "?", word: "unconfirmed", title: "unconfirmed: its newer blocks rest on a chain, or on settlement, that has not been heard from lately" },
    halted && { tone: "bad", sign: "■", word: "halted", title: "halted: no message from or to this chain is valid" },
  ].filter(Boolean);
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
      title: `block ${number}: ${kind}${rebuilt ? ", in place of one that fell" : ""}`,
    });
  };
  const from = (start) => Array.from({ length: last - start + 1 }, (_, i) => block(start + i));
  if (last - first < slots) return from(first);
  const start = last + 1 - Math.max(0, slots - elisionSlots - 1);
  const hidden = start - first - 1;
  return [block(first), h("span.more", { title: count(hidden, `more ${kind} block`) }, hidden > 999 ? `+${Math.round(hidden / 1000)}k` : `+${hidden}`), from(start)];
}
