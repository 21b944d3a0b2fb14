// What each chain's rollback or silence would cost the others, and the levels that operators demand of routes.

import { h, byID, draw, table, cells, label, count } from "./view.js";
import { act } from "./health.js";

const shown = 8;
const end = (chainID) => (chainID ? label(chainID) : "any");

export function drawRoutes({ routes, exposures }) {
  const listed = routes.filter(({ setting }, place) => setting || place < shown);
  draw(byID("routes"), [listed, routes.length], () => routes.length === 0 ? h("span.soft", "No route has a level, and no message is exposed.") : [
    table(["From", "To", "Least level", "Exposed"], listed.map(({ from, to, minLevel, exposed, setting }) => h("tr", cells(
      end(from), end(to),
      setting ? h("b", { title: `Set to ${setting.minLevel} at ${act(setting)}` }, minLevel) : minLevel,
      Number(exposed).toLocaleString("en"))))),
    routes.length > listed.length && h("p.soft", `${routes.length - listed.length} more are less exposed.`),
  ]);
  const [worst] = exposures.filter(({ dependentBlocks }) => Number(dependentBlocks) > 0);
  draw(byID("costliest"), [worst], () => worst && [
    `A rollback or silence of chain ${label(worst.chainID)} would cost the others most: `,
    `${count(Number(worst.dependentBlocks), "block")} of ${count(Number(worst.dependentChains), "chain")}, `,
    `with ${count(Number(worst.dependentMessages), "message")}.`,
  ]);
}
