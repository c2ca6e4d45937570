# Hubs, widely spread delays, hidden relays and peer churn in one network.
name: long-tail
network:
  peers: 6000
  links: 52000
  topology: {model: power_law, exponent: 2.3, max_degree: 900}
  delay: {spread: 0.6, jitter: 5ms, slow_link_fraction: 0.05, slow_link_max: 700ms}
  churn: {links_per_hour: 0.04, peers_per_hour: 0.02}
  unreachable_fraction: 0.2
  silent_fraction: 0.01
mapper:
  probers: 24
