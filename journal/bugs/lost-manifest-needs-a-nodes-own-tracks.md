# Beside a lost manifest, a node without its saved tracks freed nothing

It was left by [an earlier fix](lost-manifest-holds-up-purges.md).

## How it showed

A manifest was lost on every node, and one node had lost `outlines/` too, as a replaced one has. Its purges freed nothing.

## Cause

It looked for the title's tracks only in its own folder.

## Fix

It asks its peers, and checks their answers against the tracks' IDs. If no node has them, any chunk may be the title's, and nothing can safely be deleted.

## Cost

One route between nodes.

## Test

`TestOneNodesSavedTracksLetAllPurgeBesideALostManifest` in internal/keep/origin.
Its first form lost the manifest on one node only, which then healed. It now loses all three copies, and fails if peers are not asked.
