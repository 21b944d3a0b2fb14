// What is wrong with the whole: the banners, the summary, the validators and the halts.

import { h, byID, draw, table, cells, label, height, count, clock } from "./view.js";

const route = ({ from, to }) => [from && `from chain ${label(from)}`, to && `to chain ${label(to)}`].filter(Boolean).join(" ");
const scope = (halt) => (halt.chainID ? `chain ${label(halt.chainID)}` : route(halt) || "all chains");
export const act = ({ by, at, reason }) => `${clock(at)}${by ? ` by ${by}` : ""}${reason ? `: ${reason}` : ""}`;

export function drawBanners({ status, trouble, heardAt, node }) {
  const halts = status?.halts ?? [];
  const alarm = trouble ? "CUT OFF · " : halts.length ? "HALTED · " : "";
  document.title = `${alarm}Belay ${node?.name ?? ""}`;
  document.body.classList.toggle("stale", Boolean(trouble));
  draw(byID("banners"), [halts, trouble, trouble && heardAt, consoles(node)], () => [trouble && cutOffBanner(trouble, heardAt, node), halts.map(haltBanner)]);
}

// consoles lists the other validators that have ever said where they serve.
const consoles = (node) => (node?.members ?? []).filter(({ name, rpc }) => rpc && name !== node.name).map(({ name, rpc }) => ({ name, rpc }));
const consoleLink = ({ name, rpc }) => h("a", { href: `${location.protocol}//${rpc}/` }, name);

function cutOffBanner({ reached, message }, heardAt, node) {
  return h("div.banner.cut-off", h("strong", "⚠ CUT OFF"), h("span",
    h("b", reached ? "This validator cannot vouch for anything, and answers retry. " : "This page cannot reach its validator. "),
    `(${message})`, h("br"),
    heardAt && `What is shown below is stale. It dates from ${clock(heardAt)}, and may be wrong. `,
    "Open another validator's console", consoles(node).map((member, i) => [i === 0 ? ": " : ", ", consoleLink(member)]), "."));
}

function haltBanner(halt) {
  const covered = halt.chainID ? `from or to ${scope(halt)}` : route(halt) || "on any chain";
  return h("div.banner.halted", h("strong", "■ HALTED"), h("span",
    h("b", `No message ${covered} is valid. `), `Halt ${Number(halt.number)} began at ${act(halt)}`, h("br"),
    "Chains are still followed, and notices still sent. To lift it: ", h("code", `belay resume ${Number(halt.number)}`)));
}

export function drawSummary({ status, node }) {
  const { chains, settlement } = status;
  const troubles = (status.summary ?? status.diagnosis)?.length ?? 0;
  const nodes = [settlement, ...chains].flatMap((chain) => chain.nodes ?? []);
  const healthy = nodes.filter((node) => node.state === "healthy").length;
  const members = node?.members ?? [];
  const alive = members.filter((member) => member.alive).length;
  const head = (block) => (block ? height(block) : "?");
  const tiles = [
    ["Diagnosis", troubles ? count(troubles, "trouble") : "✓ all is well", troubles > 0],
    ["Chains", chains.length],
    ["Nodes healthy", `${healthy} of ${nodes.length}`, healthy < nodes.length],
    ["Latest notice", Number(status.notice) || "none"],
    ["Settlement / final", `${head(settlement.head)} / ${head(settlement.finalized)}${settlement.silent ? " silent" : ""}`, settlement.silent],
    ["Validators heard", `${alive} of ${members.length}`, alive < members.length],
  ];
  draw(byID("summary"), tiles, () => tiles.map(([name, value, bad]) =>
    h(`div.vouched.${bad ? "bad" : ""}`, h("dt", name), h("dd", bad ? "⚠ " : "", value))));
}

export function drawMembers({ node, trouble }) {
  if (!node) return;
  byID("identity").textContent = [node.name, node.cluster, node.version].filter(Boolean).join(" · ");
  const members = node.members ?? [];
  const health = (member) => {
    if (trouble && !trouble.reached) return "? unknown";
    if (member.slow) return h("span.tag.warn", "⚠ slow");
    if (member.alive) return h("span.good", "✓ up");
    return trouble ? "? not heard from here" : h("span.tag.bad", "✕ down"); // One that is cut off cannot tell.
  };
  draw(byID("members"), [node, trouble], () => [
    node.problem && h("p.bad", `⚠ ${node.problem}`),
    table(["Name", "Role", "Health", "Applied", "Version"], members.map((member) => h("tr", cells(
      member.name === node.name ? h("b", { title: "the validator that serves this page" }, member.name) : member.rpc ? consoleLink(member) : member.name,
      member.name === node.leader ? "leader" : member.voter ? "voter" : "reader",
      health(member),
      Number(member.applied) || "–",
      member.version ?? "–")))),
  ]);
}

export function drawHalts({ halts }) {
  const newestFirst = halts.toSorted((a, b) => b.number - a.number);
  draw(byID("halts"), halts, () => halts.length === 0 ? h("span.soft", "None so far.") :
    table(["No.", "Covers", "History"], newestFirst.map((halt) => h("tr", cells(Number(halt.number), scope(halt), [
      `Halted ${act(halt)}`, h("br"),
      halt.resumed ? h("span.soft", `Resumed ${act(halt.resumed)}`) : h("span.tag.bad", "■ in force"),
    ])))));
}
