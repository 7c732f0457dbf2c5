// vLLM includes this private header of oneDNN to rebind a memory object. Here each method returns
// a proxy that uses the public API. vLLM asks once for each operand of a layer, and keeps the
// pointers for the life of the model, so the proxies are never freed.
#pragma once

#include <oneapi/dnnl/dnnl.hpp>

#include "memory_desc.hpp"

namespace dnnl::impl {

class memory_storage_t {
 public:
  explicit memory_storage_t(dnnl_memory_t handle) : memory_(handle, /*weak=*/true) {}

  void set_data_handle(void* address) { memory_.set_data_handle(address); }

 private:
  dnnl::memory memory_;
};

}  // namespace dnnl::impl

struct dnnl_memory {
  dnnl::impl::memory_storage_t* memory_storage() { return new dnnl::impl::memory_storage_t(this); }

  const dnnl_memory_desc* md() const {
    const_dnnl_memory_desc_t library_descriptor = nullptr;
    dnnl_memory_get_memory_desc(this, &library_descriptor);
    return new dnnl_memory_desc(library_descriptor);
  }
};
