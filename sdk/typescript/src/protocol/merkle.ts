// Merkle trees (protocol §5).

import { ensure } from "../error.js";
import { type Decoded, type Hex, hash, list, struct, u16 } from "./codec.js";
import { Recent } from "./recent.js";
import { digest } from "./signature.js";

export const Path = struct({ index: u16, count: u16, siblings: list(hash) });
export type Path = Decoded<typeof Path>;

const Node = struct({ left: hash, right: hash });
const Root = struct({ count: u16, top: hash });

/** The paths of one bundle's payments have most of their nodes in common, and so have those of its votes. Each is kept by its left child. */
const nodes = new Recent<{ right: Hex; node: Hex }>(1024);
const roots = new Recent<{ count: number; root: Hex }>(256);

function node(left: Hex, right: Hex): Hex {
  const known = nodes.get(left);
  return known?.right === right
    ? known.node
    : nodes.set(left, { right, node: digest("tl/node", Node, { left, right }) }).node;
}

function root(count: number, top: Hex): Hex {
  const known = roots.get(top);
  return known?.count === count
    ? known.root
    : roots.set(top, { count, root: digest("tl/root", Root, { count, top }) }).root;
}

function levelAbove(level: readonly Hex[]): Hex[] {
  const above: Hex[] = [];
  for (let at = 0; at < level.length; at += 2) {
    const left = level[at] as Hex;
    above.push(at + 1 < level.length ? node(left, level[at + 1] as Hex) : left);
  }
  return above;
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
  return root(leaves.length, level[0] ?? "00".repeat(32));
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
  return root(count, top);
}
