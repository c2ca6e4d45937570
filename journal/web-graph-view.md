# A graph view for 130,000 links

## Problem

The page must stay usable at 15,000 peers and 130,000 links, without outside requests or a build step.

## Options

Times are for headless Chromium with software WebGL on an overloaded 8-core machine, one run, each including a
screenshot. No GPU was measured.

| Option | Result |
|---|---|
| Draw all links | 33 s to switch and draw. The links fill the area between regions with one color. Kept as a checkbox. |
| **Draw 3,000 links, and all links of the selected peer** | 5.2 s to load, 2.1 s to select a peer. |
| Force-directed layout | Not built. A random graph has no structure for it to find, and the two fixed layouts take linear time. |

## What the browser test found

At full size a peer is one pixel wide, so a click near it selected a link. A click now selects the nearest peer
within 6 pixels first. The hop-distance layout was off center when its outer ring had few peers; it now sets its own
bounding box. Screenshots showed that links of small graphs were almost invisible, and that the legend covered a region.

## A 2D canvas replaces WebGL

The checkbox remained a trap: it blocked the page for 27 s without a GPU. The graph is now drawn on a 2D canvas, with
d3-zoom for pan and zoom in place of sigma and graphology. The bundle shrank from 171 to 92 kB, and the graph no longer
needs WebGL.

Times to draw all links of a synthetic random graph, in headless Chromium 156 without a GPU, on one 8-core machine with a load
average of 24 to 51. WebGL and the chosen option alternated three times. Each canvas figure is the mean of three drawings.

| Option | Total | Longest frame |
|---|---|---|
| Software WebGL (sigma) | 31.0, 15.2, 20.1 s | 27.9, 13.2, 18.1 s |
| Canvas, lines of one device pixel, in one frame (one run) | 0.45 s | 507 ms |
| **The same, 3,000 links a frame** | 0.79, 0.83, 0.78 s | 57, 66, 48 ms |
| The same, at the highest load | 1.13, 1.07, 0.95 s | 107, 98, 64 ms |
| The same, lines of 1.5 pixels (one run) | 2.45 s | 121 ms |

The canvas gains most. Splitting the work costs 0.35 s, because 44 frames at 60 Hz take 0.73 s, but a drag or zoom
can then restart the drawing at once. What is lost: a GPU would redraw all links in every frame, and peers have no hover labels.

Wrong guesses:

- `willReadFrequently` was expected to keep the canvas off an emulated GPU. Without it, and with SwiftShader enabled, the
  time was the same (0.84 s), so it was removed.
- Blue links at an alpha of 0.012 came out teal, through rounding to 8 bits. Links are now white, and CSS dims their canvas.
