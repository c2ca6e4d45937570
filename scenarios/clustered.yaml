# High clustering and many slow links: a path of two links is often faster than the direct one.
name: clustered
network:
  peers: 2400
  links: 26400
  topology: {model: small_world, rewire_probability: 0.05}
  delay: {spread: 0.7, jitter: 12ms, slow_link_fraction: 0.15, slow_link_max: 2s}
mapper:
  probers: 12
