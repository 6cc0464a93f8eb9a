/** A store's pack files and their index. */
package io.fenceline.store.disk;
