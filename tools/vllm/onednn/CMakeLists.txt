# vLLM clones oneDNN from GitHub and compiles it. This directory is used instead of that clone, so
# that the build needs only package registries. Its target links conda-forge's build of oneDNN.
project(oneDNN NONE) # This sets oneDNN_SOURCE_DIR, below which vLLM looks for the private headers.
add_library(dnnl INTERFACE)
target_link_libraries(dnnl INTERFACE "$ENV{CONDA_PREFIX}/lib/libdnnl.so")
