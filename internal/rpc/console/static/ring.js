// A cycle's blocks, drawn as the ring that they are.

import { svg, decimal, label, height, blockHref } from "./view.js";

const labelledUpTo = 12; // blocks

// An arrow runs the way that the messages did: from a block, to the one that consumed from it.
export function ring(blocks) {
  const labelled = blocks.length <= labelledUpTo;
  const dot = labelled ? 21 : 3;
  const radius = labelled ? Math.max(44, blocks.length * 12) : 80;
  const centre = radius + dot + 4;
  const turn = (2 * Math.PI) / blocks.length;
  const at = (angle) => [centre + radius * Math.sin(angle), centre - radius * Math.cos(angle)];
  const clear = Math.min((dot + 3) / radius, turn / 3);
  const arrow = (_, i) => {
    const [from, to] = [i * turn + clear, (i + 1) * turn - clear];
    const [x, y] = at(to);
    return [
      svg("path", { class: "arc", d: `M${at(from).join(" ")}A${radius} ${radius} 0 ${Number(to - from > Math.PI)} 1 ${x} ${y}` }),
      labelled && svg("path", { d: "M-7 -4L0 0L-7 4", transform: `translate(${x} ${y}) rotate(${(to * 180) / Math.PI})` }),
    ];
  };
  const member = ({ chainID, block }, i) => {
    const [x, y] = at(i * turn);
    return svg("a", { href: blockHref(chainID, block.hash) },
      svg("title", {}, `chain ${label(chainID)}, block ${height(block)}`), svg("circle", { cx: x, cy: y, r: dot }),
      labelled && svg("text", { x, y: y + 4, "text-anchor": "middle" }, decimal(chainID).slice(-6)));
  };
  // The notice lists each block before the one that it consumed from.
  const clockwise = [blocks[0], ...blocks.slice(1).toReversed()];
  return svg("svg", { class: "ring", width: 2 * centre, viewBox: `0 0 ${2 * centre} ${2 * centre}` }, clockwise.map(arrow), clockwise.map(member));
}
