# A page that shows no false state

## Problem

Tried with faults, the page kept a running sweep and healthy probers after its coordinator had stopped, said "No snapshot has
been published yet" when the list had failed to load, and kept error banners after their cause. All three had one origin: an
error went to a banner, while the content kept its last, or its default, text. The address never changed, and `/#cluster`
opened at the top, because the sections above it grew as they loaded.

## Options

| Option | Result |
|---|---|
| Keep the banners, and dim stale content | Not built. A banner needs its own rule for every way in which its cause can end. |
| **An error replaces the content, and a retry replaces the error** | Two functions in `loading.js` serve every view. Only a failed download has a banner. |
| Scroll to the section after each load | Not built. It competes with the user's scrolling. |
| **One view at a time, chosen by the address** | Links, Back and reload need no further code. An analysis or a trend is requested only when its view opens. |

Only status 401 from `/v1/node`, which is never forwarded, shows the token form.

## What screenshots showed

- The map and the random graph often have the same removal curve, so no set of colors separates six curves. Each removal order
  now has its own chart, with a thin dashed line on a wide light one.
- The what-if view gave 164.3 and 160.2 ms for the broadcast time of one emulated map, from 256 and 64 sampled sources. Each
  table now states its source count.
