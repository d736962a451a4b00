> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/launcher-compatibility.md`; its commits and figures are not those of the product.

`--map-by ppr:N:socket` needs the nodes' topology before the placement. The launch host's may differ, so it was
refused at first. E3SM's machine files use it, so the launch host's count is now assumed, and a node with another fails the launch.
`-d` is taken as a depth if a count follows, which mpirun's never has. `--gpu-bind` takes only `none`: there was no GPU to test others on.
