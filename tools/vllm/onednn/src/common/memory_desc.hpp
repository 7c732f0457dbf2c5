// vLLM includes this private header of oneDNN to change a descriptor's dims and strides in place.
// The public query API returns the addresses of both arrays, so no private layout is needed.
#pragma once

#include <oneapi/dnnl/dnnl.h>

struct dnnl_memory_desc {
  // An array that the descriptor does not have stays null.
  explicit dnnl_memory_desc(const_dnnl_memory_desc_t library_descriptor) {
    dnnl_memory_desc_query(library_descriptor, dnnl_query_dims, &dims);
    dnnl_memory_desc_query(library_descriptor, dnnl_query_strides, &format_desc.blocking.strides);
  }

  struct Blocking {
    dnnl_dim_t* strides = nullptr;
  };
  struct Format {
    Blocking blocking;
  };

  dnnl_dim_t* dims = nullptr;
  Format format_desc;
};
