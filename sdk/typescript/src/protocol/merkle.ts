// Merkle trees (protocol §5).

import { ensure } from "../error.js";
import { type Decoded, type Hex, hash, list, struct, u16 } from "./codec.js";
import { remembering } from "./recent.js";
import { digest } from "./signature.js";

export const Path = struct({ index: u16, count: u16, siblings: list(hash) });
export type Path = Decoded<typeof Path>;

const Node = struct({ left: hash, right: hash });
const Root = struct({ count: u16, top: hash });

/** The paths of one bundle's payments have most of their nodes in common. */
const nodeOver = remembering(1024, (both) =>
  digest("tl/node", Node, { left: both.slice(0, 64), right: both.slice(64) }),
);
const node = (left: Hex, right: Hex) => nodeOver(left + right);

function levelAbove(level: readonly Hex[]): Hex[] {
  return level.flatMap((left, index) => {
    const right = level[index + 1];
    return index % 2 === 1 ? [] : [right ? node(left, right) : left];
  });
}

export function treePath(leaves: readonly Hex[], index: number): Path {
  const siblings: Hex[] = [];
  for (let level = leaves, position = index; level.length > 1; level = levelAbove(level), position >>= 1) {
    const sibling = level[position ^ 1];
    if (sibling) siblings.push(sibling);
  }
  return { index, count: leaves.length, siblings };
}

export function treeRoot(leaves: readonly Hex[]): Hex {
  let level = leaves;
  while (level.length > 1) level = levelAbove(level);
  return digest("tl/root", Root, { count: leaves.length, top: level[0] ?? "00".repeat(32) });
}

/** The root that `path` leads to from `leaf`. */
export function pathRoot({ index, count, siblings }: Path, leaf: Hex): Hex {
  let used = 0;
  const sibling = () => {
    const next = siblings[used++];
    ensure(next, "bad_path", "a Merkle path is too short");
    return next;
  };
  ensure(index < count, "bad_path", "a Merkle path starts outside its tree");
  let top = leaf;
  for (let position = index, width = count; width > 1; position >>= 1, width = (width + 1) >> 1) {
    if (position % 2 === 1) top = node(sibling(), top);
    else if (position + 1 < width) top = node(top, sibling());
  }
  ensure(used === siblings.length, "bad_path", "a Merkle path is too long");
  return digest("tl/root", Root, { count, top });
}
