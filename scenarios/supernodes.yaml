# A few very large hubs that are densely linked to each other.
name: supernodes
network:
  peers: 4000
  links: 36000
  topology: {model: power_law, exponent: 2.1, max_degree: 1200}
  delay: {spread: 0.5, slow_link_fraction: 0.03, slow_link_max: 600ms}
mapper:
  probers: 18
