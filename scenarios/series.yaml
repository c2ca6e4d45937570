# A scheduled map every five minutes, while 180% of the links change in an hour.
name: series
network:
  peers: 2000
  links: 17000
  churn: {links_per_hour: 1.8, peers_per_hour: 0.05}
  unreachable_fraction: 0.15
mapper:
  probers: 8
  sweeps: 8
  sweep_interval: 5m
