# The full-size network with hidden peers and peer churn.
name: living
network:
  churn: {links_per_hour: 0.05, peers_per_hour: 0.05}
  unreachable_fraction: 0.15
