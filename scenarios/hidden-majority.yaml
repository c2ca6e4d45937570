# 60% hidden peers, fast peer churn, and dead directory entries.
name: hidden-majority
network:
  peers: 20000
  links: 240000
  churn: {links_per_hour: 0.05, peers_per_hour: 0.25}
  unreachable_fraction: 0.6
  directory: {dead_fraction: 0.3}
