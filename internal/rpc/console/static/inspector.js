// One chosen block: where it stands, why, and what its rollback would undo.

import { call, hex } from "./rpc.js";
import { h, byID, draw, label, levels, height, noticeHref, blockLink, blockHref, exposureHref, chainBlockLink } from "./view.js";
import { causes, damage } from "./cascade.js";

const hashLength = 66;

const needs = {
  receipts: "has yet to have its receipts read",
  source: "has not been seen yet",
  posting: "is not yet posted on settlement",
  finality: "is posted in a settlement block that is not yet finalized",
};

export async function inspect({ chainID, block }) {
  try {
    const report = await call("belay_block", hex(chainID), block.length === hashLength || levels.includes(block) ? block : hex(block));
    if (report.status !== "live" || report.level === "finalized") return { report };
    const exposure = await call("belay_exposure", report.chainID, report.block.number).catch(() => null);
    return { report, exposure };
  } catch (error) {
    return { problem: error.message };
  }
}

export function drawBlock({ inspection }) {
  draw(byID("block"), inspection, () => {
    if (!inspection) return h("p.soft", "Choose any block, to see why it stands where it does and what its rollback would undo.");
    const { report, exposure, problem } = inspection;
    if (problem) return h("p.bad", `⚠ ${problem}`);
    if (report.status === "unknown") return h("p", "This validator knows no such block. It may be yet to come, or long finalized and pruned.");
    return [
      h("p", h("b", `Chain ${label(report.chainID)}, block ${height(report.block)}`), h("br"), h("code.soft", report.block.hash)),
      report.status === "live" ? live(report, exposure) : fallen(report),
      report.notice && h("p", h("a", { href: noticeHref(report.notice) }, `Notice ${Number(report.notice)}`), " undid it."),
      report.replaced?.map((other) => h("p", blockLink(report.chainID, other, "Another block of this number"), " was undone.")),
    ];
  });
}

function live({ chainID, block, level, settlement, waiting, unpostedSources }, exposure) {
  return [
    level ? h("div.standing", h(`i.block.${level}`), level) : h("p", "It is on its chain's branch, but its level cannot be confirmed just now."),
    settlement && h("p", `It rests on settlement block ${height(settlement)}.`),
    waiting && [h("h3", "Why it is no higher"), wait(waiting, chainID, block)],
    unpostedSources?.length > 0 && [h("h3", "Unposted blocks that it depends on"),
      unpostedSources.map((source, i) => [i > 0 && "; ", chainBlockLink(source)])],
    exposure && [h("h3", "Its rollback would undo"), `${damage(exposure.chains ?? [])}. `,
      h("a", { href: exposureHref(chainID, height(block)) }, "Draw it")],
  ];
}

export function wait(waiting, chainID, block) {
  const need = needs[waiting.for] ?? `needs ${waiting.for}`;
  if (waiting.chainID === chainID && height(waiting) === height(block)) return `It ${need}.`;
  return ["It waits for ", h("a", { href: blockHref(waiting.chainID, height(waiting)) },
    `chain ${label(waiting.chainID)}, block ${height(waiting)}`), `, which ${need}.`];
}

function fallen({ status, cause, path, detail }) {
  const step = (block, i) => {
    if (i === 0) return chainBlockLink(block);
    return [block.chainID === path[i - 1].chainID ? "rests on " : "consumed from ", chainBlockLink(block)];
  };
  return [
    h("div.standing.bad", h("i.block.fallen"), status === "invalid" ? "invalid" : "rolled back"),
    status !== "invalid" && h("p", "Its chain has left this block. Whatever consumed from it is invalid."),
    detail && h("p", detail),
    path && [h("h3", "Why, back to the first cause"), h("ol.path", path.map((block, i) =>
      h("li", step(block, i), i === path.length - 1 && [" ", h("span.tag.bad", causes[cause] ?? cause)])))],
  ];
}
