/** Cuts a plan into fragments, for sharing, splitting and masking. */
package io.fenceline.flow.fragment;
