# A directory in which 88% of the entries are dead.
name: stale-crawl
network:
  peers: 6000
  links: 52000
  directory: {dead_fraction: 0.88}
